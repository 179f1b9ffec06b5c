# N337: `unreserve` freed a shared gateway that another host had

**Found by.** A model that tested the fix of [N319](n319-unreserve-frees-shared-gateway.md).

**Symptom.** The command passed without `--skip-silent` while a host with the gateway was stopped or cut off. It also passed before the gateway's release. The next container then got the address.

**Cause.** The check of silent hosts covered no static reservation, and the check of interfaces was skipped while the allocation existed.

**Fix.** Both checks apply whenever a reservation loses its mark, also through `reserve --static`.

**Tests.** `TestUnreserveOfASharedGatewayNeedsAnAnswerOfEveryHost`, `TestSharedGatewayStaysUnusedIfUnreservePrecedesItsRelease`, and the tester's script.

**Cost.** While a host is silent, the command needs `--skip-silent`. The reservation cannot be ended to make room for a wider one while a host other than its owner has the gateway.
