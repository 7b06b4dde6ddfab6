"""The replicated log: Paxos core, storage and transport."""
