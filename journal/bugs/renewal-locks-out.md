# Two renewals of certificates that went wrong

Found by a model testing renewals from the manual, before any release had them.

| how it showed | cause | fix |
| --- | --- | --- |
| New certificates came before their authority, or with it. Every node kept its old files for good. | A node took the three files all or nothing, so each withheld its trust until the others had given theirs. | A node trusts a further authority at once, even while it holds its new certificate back. |
| Nodes took up an Ed25519 certificate, and no command could connect. | The JDK could check it, but the clients' BoringSSL does not offer it. | Only RSA, P-256 and P-384 are taken. |

**Test.** `RenewalTest`.
