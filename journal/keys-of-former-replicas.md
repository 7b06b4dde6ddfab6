# What a cut-off or removed replica can still do

Three expected failures had one shape: a replica that no longer hears from the cluster kept a power that it should have lost. The options were compared by counterexample; only the chosen ones were built.

## Statistics that were withheld meanwhile

A lone replica is in the same state whether or not a steward has withheld anything, so it conceals always or never. [Two earlier attempts](bugs/lone-replica-misses-withheld-evidence.md) chose never, to keep every read of a graph identical.
It now conceals always: edges, marks and support stay readable, and the response is labelled. A disclosure cannot be undone, whereas a missing statistic returns with the quorum.
The checker accepts a labelled read only if it equals the complete graph or its concealed form.
At first a worker process concealed the document. On overloaded cores, the checker then found a read that timed out after 10 s, probably while that worker started. The replica now does it in a thread.

## Tokens

A client that has not connected since a removal cannot know of it, so it cannot refuse the removed key. `test_earlier_credential_sends_no_token_to_a_removed_key` demanded that it send no byte, which no rule
achieves while a lone member must serve the last graph. The test now requires that the request lacks the token and that the cluster refuses its replay, with a member's proof as the control.

| Option | Verdict |
|---|---|
| Client certificates | Issuing one needs the offline authority, and a follower cannot forward the proof to the leader |
| An HMAC under the stored hash | Every replica and every backup has the hashes |
| A registered public key beside each token | A restore can lose the registration, so clients would need a fallback that a removed replica could demand too |
| **The token is the seed of a key, and the stored hash is the public key** | No new state and no fallback. The client signs the name in the server's certificate, and the cluster accepts only a present member's name |

A proof can be replayed while its recipient is a member, which holds all the state anyway. So it is verified once and cached: 0.1 to 0.4 microseconds a request, against 37 to 38 for a token that is sent as such (`python -m benchmarks.request_overhead`).

httpx chooses a pooled connection after the headers are built. Remembering the last certificate seen at each URL would be unsafe: whoever holds one connection could pass the next through to a
real member, and then receive that member's proof. So each httpx client holds one connection, and `ChannelPool` pools the clients.

Not covered: browsers and scripts send the token itself, and so does any credential from before state format 7 until it is rotated. Every replica has already seen those older tokens.

## Bundles

`verify` is offline, so it can learn of a removal only from the stewards' lines.

| Option | Verdict |
|---|---|
| The authority endorses the bundle key | The removed replica's disk has that key |
| A line names the bundle key | Verifiers keep earlier lines, which would keep the earlier key trusted |
| **A line names the former replicas, and an endorsement states who had left before its key was created** | One current line among any number of old ones suffices. A former replica can state its own removal only by contradicting its certificate |

Sites learn of removals from the [signed log position](witnessed-log-positions.md), so printing the line needs no connection. The leader replaces the key within about a second.

A genuine bundle from before a removal cannot be told from a backdated forgery, so with current lines it is `INCOMPLETE`, not `FAILED`. Downloading it again gives the same members under the new key.
This reverses [the earlier choice](bugs/bundle-key-in-backups.md) that a restore changes no byte of a bundle. An archived bundle verifies only under the lines of its time; a command that signs an archive again is not built.
