# Bug 1037: the AWS example failed on ordinary accounts

**Found by** an independent test of the clients and connectors.

**How it showed.** It missed a server with an `efa` or a `trunk` interface. With two accounts of the same private addresses, one's security group opened the other's. 600 instances exceeded the default `memory`.

**The cause.** The rules knew one type of interface, knew a packet's sender only by its address, and traced a packet for each pair of addresses and each port.

**The fix.** Four types are hosts, and a packet carries the interface that sent it. Packets are traced for one sample of each class of addresses that no route or ACL tells apart, and security groups are joined in last.
On 25 random networks without those faults, with peerings, NAT and transit gateways, ACLs and IPv6, the old and the new rules gave the same 1,400 to 5,738 rows. The real probes in `docs/benchmarks.md` were not run again.

**The cost.** The rules are longer. `connects` itself still has a row for each pair that may connect.

**The test.** `tests/system/programs/test_the_aws_example.py`.
