# Bug 955: refused names left by the search list

**Found** by a tester (a model). With `search home.provider.example` and a direct rule for the provider, `secret.onion.home.provider.example` was looked up in the clear. With no rule, the relay looked it up.

**Cause.** At the device every name exists, so the resolver's guesses did too.

**Fix.** The client reads the search list at each query, and denies the names below it. `SearchList` has the rule.

| Option | Why not |
|---|---|
| Rewrite `resolv.conf` | Other programs own it, and write it at each lease |
| Strip the domain | `a.b.office.example` would lead to the host `a.b` |
| Deny a name only after its first part was refused | A name with no dot is never asked for first |
| Deny all below the domain | The office's own sites would fail, and a network could name `com` |
| **Deny it, and take the domain twice over for the real name** | Chosen. A resolver asks for that next |

**Cost.** One small file is read for each query. A resolver that does not ask again cannot reach sites below a search domain, and a network can choose that domain. A short name such as `nas` needs a direct rule of its own.

**Tests.** `Dns.DeniesWhatTheResolverMadeUpFromItsSearchList`, and the two after it.
