# Where the time goes on twelve hosts

## The question
On twelve hosts of four cores, with the defaults, in which phase does a diff of the reference, `ledger` and `freight` wait, in calm traffic and in a storm?
And which placement of gateways, evaluators and programs lets a storm use the cores that are idle? One machine cannot say: its hosts share all cores, so that placement means nothing there, and they have no network.
