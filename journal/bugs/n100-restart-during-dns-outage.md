# N100: a restart during a DNS outage served late and then refused starts

**Found.** A model acting as a tester found it. The daemon served 1 s late, and refused starts when DNS returned.

**Cause.** It resolved its seeds to find its own address. Without an answer it advertised its host name, and later reopened its state to change that.

**Fix.** It saves the advertised address. While the host still has that address, a start waits 20 ms for DNS and then uses it.

**Test.** `TestRestartWithoutDNSKeepsTheAdvertisedAddress`.

**Cost.** The file `advertised-address`. The first start of this release has none yet.
