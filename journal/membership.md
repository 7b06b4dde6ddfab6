# Membership changes

## Problem

A replica that is gone for good must be replaced. Until then, any other restart pauses the cluster.

## One server at a time is unsafe here

Raft's single-server change uses the new membership as soon as it is appended, because any two majorities of adjacent memberships overlap. With
the all-member quorum of the [boot gate](boot-gate.md), the one replica in the overlap can be the rolled-back one:

- {A, B, C} to {A, B}. B alone has the change. A and C confirm an entry, then A is rolled back. A and B are all members of the new set.
- {A, B} to {A, B, D}. A and D confirm the change and an entry, then A is rolled back. A and B are all members of the old set.

So until a replica knows that the change is chosen, it needs a quorum of both memberships. That takes one entry, not the two of joint consensus, and
allows replacing a member in one step. Removing the rule is a planted bug that fails 80 of 2,000 schedules.

Replacing in one step matters. Adding D first to {A, B, dead C} needs three voters, and D cannot become one until the change is chosen: the cluster
would stop. The leader refuses any change whose new members have no quorum among the running replicas.

## A change is confirmed later than it is chosen

One of the first 2,000 schedules made no progress. The leader had removed itself, was the only one to know that this was chosen, and was destroyed.
Another replica had restarted, and the two survivors still needed the old membership. Now the operator's request returns only after one more entry is chosen,
which stores the fact on a majority, and the leader cannot remove itself. The simulator destroys a removed replica only from that point.

## The override

| Option | Verdict |
|---|---|
| Rewrite one survivor's disk offline as a new cluster | The operator must pick the survivor with the latest log, and can pick wrongly |
| **Tell any running survivor which replicas are gone** | Chosen |

The set travels with election requests, "every member" leaves it out, and the survivor with the latest log wins as usual. It then appends the removal,
marked as forced. With one of three gone and both other disks intact, nothing is lost.

## Restore

The first version had its own backup format and demanded a new cluster id. A restore is just an initialization from a given state, so that code
was deleted (it is in commit 825460d). Each log now carries a digest of its founding members and state, and replicas with different digests refuse each other.
Two restored replicas next to a live third therefore wait, instead of rolling back the sites' budget ledgers. It also catches founders that were initialized differently.
