# Bug 566: providers' keys with a leading zero or padding were refused

**Found by** an independent test with other software.

**How it showed.** A token that was signed rightly got `401` if its provider wrote the RSA modulus with a leading zero byte, or with `=` at its end. It got `403` if the provider had a claim `subscription` for the customer's plan.

**The cause.** The keys went to the library as they came. RFC 7518 forbids both forms, and notes the first as a common mistake. The claim's name was fixed.

**The fix.** Padding is dropped from every key, and zeros from RSA's numbers only, as a curve's coordinates have a fixed length. `--oidc-subscription-claim` names another claim, and an object is taken for no subscription's name.
To ignore every value that is no string would have freed a token that a provider confines by a list of one name.

**The test.** `tests/system/gateways/test_a_providers_key_is_read_as_providers_write_it.py`.
