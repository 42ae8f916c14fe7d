# The wait on 102 small hosts, again

## The question
Version 0.5.0 had a p99 of 152 ms on 102 hosts, and the aim is 60 ms. Since then [the layout follows the graph](placement-by-the-graph.md), relays carry a host's streams, and cuts are taken on demand.
One machine can count the packets that this saves. It cannot show the wait on hosts of two cores in zones 2 ms apart, nor a storm there: its 32 cores are shared by all hosts, and a packet costs it little.
The aim is stated for 102 hosts, so no smaller cluster answers it.
