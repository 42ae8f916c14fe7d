# Where the time goes at full size

## The question
`estate` at scale 5 is 200 million facts, a million queries and 100,000 streams. One machine has neither the disk for it nor a network.
On 15 hosts of four cores, in which phase does a diff wait, how long is each phase's tail, and are the machines computing, sending, syncing or waiting meanwhile?
