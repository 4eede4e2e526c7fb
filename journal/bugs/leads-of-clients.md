# Leads of the clients, HTTP and cuts

Model testers ended their reports with leads that they had no time for. This is where each went.

| Lead | Outcome |
| --- | --- |
| An output replaces a symbolic link; Python's cut files are public and not durable | [Fixed](output-replaces-symbolic-link.md) |
| A history token overrides `cluster_id` | [Fixed](token-overrides-cluster-id.md) |
| The JSON of a desk exceeds its reservation | [Fixed](desk-read-exhausts-heap.md) |
| So does a frame of cut requests | [Fixed](empty-commands.md) |
| A cut that cannot be confirmed blocks later ones | [Fixed](unconfirmed-cut-blocks-renders.md) |
| A desk read depends on the letter case | [Fixed](desk-letter-case.md) |
| A null token or an invalid ID stops a client | [Fixed](invalid-call-stops-client.md) |
| A foreign attempt number blocks a gateway | [Fixed](foreign-client-id.md); `SubmissionResultTest` sends one |
| Past cuts delay fills, expire, or race a deletion | [Fixed](past-cuts-delay-fills.md), [fixed](past-cut-expires.md), [fixed](deletion-races-past-cut.md) |
| An expired certificate resumes a session; a change of authority | [Fixed](expired-certificate-resumes.md), [fixed](retired-authority-issues.md) |
| `"side": ""` gets 400, against the guide | The guide was wrong. Ignoring the field could book a sale as a purchase; `HttpApiTest.emptySideIsRefused` |

The rest give no wrong answer. That is by reading, and they are unchanged.

| Lead | Why |
| --- | --- |
| A permanent refusal of one command makes its whole frame `unknown` | A forbidden or malformed command is rejected alone. `unknown` is true for any frame |
| Early duplicates and copies while a leader reloads | `Applier.discardState` fails every proposal and abandons the copy table's epoch, and admission waits for the new state. An early result comes from committed history |
| The stream of an undefined ID is empty | It has no changes. The ID may be defined later, or be that of a retired instrument whose history is wanted |
| A rebuild reports no progress | The download fails visibly at its timeout. The rebuild continues, and a repeat joins it |
| `local start` without Shenandoah keeps a young generation of 512 MB | That is below half of the documented minimum heap |
