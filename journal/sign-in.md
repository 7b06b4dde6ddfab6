# Roles, sessions and the institution's certificate

## Problem

A review of the deployment found that Prometheus needed a token that could change the official settings, that no token expired, that there was no single sign-on, and that every browser had to
trust an unconstrained root certificate.

## Decisions

The alternatives were rejected on their design, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a route declares access | One required field: the least role | A default role: the previous default, `analyst`, is how `/metrics` came to need one. A permission for each action: six roles do not need it |
| Where a session lives | In the replicated state, so a sign-in is one write | A token that a replica signs: neither a sign-out nor `revoke` could end it. Presenting the ID token on each request: every replica would depend on the provider's keys, and on a lifetime of minutes |
| How the browser holds it | A bearer token in the tab | A cookie: the replicas are different origins, so a page could not fail over, and the open CORS policy would become unsafe |
| Where a sign-in's `state` and nonce live | In the tab. The nonce is the digest of the future session token | On a replica: the callback can reach another one, and anonymous requests would create state |
| Names of the provider's users | `oidc/VALUE` | The bare claim: a user named `admin` would own that identity's searches. No identity's name has a slash |
| The institution's certificate | A second port | Selection by SNI: sites and clients send the same host name as browsers, and trust only the cluster's authority |

A restore removes the provider, because the lost writes may have taken a role from a group. That also keeps the client secret out of backups.

## What failed

- `oidc-provider-mock` was the first candidate for the tests. Its source has no PKCE check, so a wrong verifier would pass. The tests use Debian's Glewlwyd over TLS, with PKCE required.
- A refused sign-in through a follower had no identity in the audit trail, because only the leader sees the ID token. The browser test found it. The leader now returns the identity to the follower.
- The witnessed digest of the identities was of the whole struct, so a new field would have made every witness of an earlier release report lost tokens after a rollback. It now has a fixed list of fields.
