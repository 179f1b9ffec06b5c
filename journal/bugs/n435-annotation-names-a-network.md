# N435: the annotation `10.33.6.0/24` assigned 10.33.6.0

**Cause.** The plugin had its own parser, which dropped every prefix length. `ringlet allocate --address` refuses a text that names a whole network.

**Fix.** Both use `ipaddress.Parse`. The capability `ips`, `args.cni.ips` and `IP=` keep accepting any prefix length, because the CNI conventions define them as `<ip>[/<prefix>]`.

**Tests.** `TestInvalidInputNeverReachesTheDaemon` and `TestPrefixLengthOfARequestedAddressIsIgnored`.
