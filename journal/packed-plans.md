# A network keeps its plans packed

**The problem.** Every node has the catalog, and that has the network of each revision within the retention. A plan takes about fifty times its text, so a dozen revisions of 620 kB of rules [killed nodes of 400 MiB](bugs/bug-1334-every-node-held-the-plans-of-all-revisions.md). Only programs and examiners evaluate a plan, and gateways describe the present ones. The others compare plans, and ask for an output's name and columns.

**The options.** Only the last was built.

| option | judgement |
|---|---|
| Share each known revision's plans with the catalog before | It ends the second copy, and every node still holds 30 MiB a revision. |
| Pack a catalog for each role, without the plans that it does not need | An examiner may need any revision's, and a missing plan would be a new way to fail. |
| Compile a plan from its text when it is needed | Each of hundreds of programs would compile at its start, and plans could not be compared without compiling. |
| Keep each plan encoded and compressed, beside its inputs and outputs, and unpack it at first use | Chosen. Plans are compared as bytes, and whoever reads the rules gets them. |

**The result.** A revision of those rules adds about 4.5 MiB to a node's peak in place of 30, measured when a node still copied the shared catalog three times as it read it. Digests are taken of the encoded plan, so they are what they were.

A process keeps what it has unpacked for as long as it keeps that network. Only the present and the staged revision share plans with the catalog before, so an earlier one's are dropped with the next catalog.

**What it does not do.** The stored catalog is one value with the text of every revision, and each step of a rollout logs it whole. A bound of 32 MiB keeps that cost finite. To make it constant, the registry would have to store each text once, apart from the catalog, which is another format of the registry, of backups and of archives.
