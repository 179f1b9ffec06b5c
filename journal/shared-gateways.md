# Shared gateways

**Problem.** Several hosts can have one old gateway on their bridges. One of them imports it, and that allocation ends with its host. The successor may lack the address, and gave it to a container (N187).

| Option | Result |
|---|---|
| Infer sharing from the owner's answer to a claim, which names `interface/ADDRESS` | The first design. One unanswered claim made `reclaim` and `recover` refuse. |
| Remember that answer, and presume sharing after a restart | Ended the refusals. A successor could still allocate the address. |
| Let the sharer reserve the address after that answer | Needed four more rules: for a virtual IP (N270, N315), a new owner, a failed request and a raised version. The address was still free if the owner was lost before its first answer, up to 75 s after the import. |
| Reserve in `reclaim` | Misses the fence hook, and `recover` cannot change the plan before it releases. |
| Reserve every imported interface address | One round and one of 4,096 reservations for each host. |
| **Reserve in `import --finish`** | Chosen. It inspects every host anyway, and nothing is allocated before it ends. |

**Design.** An address that a host has on its own interfaces and has not allocated is shared. `import --finish` looks up its holder, refuses if that is a container, and reserves it as `reserve --shared` does, with the confirmation of its owner and of every site's voters. It then inspects again, and ends the import once nothing new is found. With `--force` it tries the same, and only logs a failure. The gate asks only the plan.

In `model/plan`, the event `reserved_too_late` was reachable. It is gone, and the new rule `finish_after_reservation` is needed. The rule `pass_needs_reservation` was dropped from the model, because no request now precedes the reservation.

**Cost.** One round and two fleet-wide polls for each shared address, one after the other, and one more inspection. An address that becomes shared after the import, such as a virtual IP that moves, is no longer reserved by itself. `check` fails for it and names the command. Until then it is like any address that is configured by hand: after its importer releases it, only a claim protects it.

**Tests.** `TestSharedGatewayStaysUnusedIfItsOwnerIsLostJustAfterTheImport`, `TestImportDoesNotFinishUntilItsSharedGatewayIsReserved`, `TestImportReservesNoAddressOfAContainer`, `TestSharedGatewayIsReservedUntilNoInterfaceHasIt`, and the mutations `import-reserves-no-gateway` and `import-ignores-failed-reservation`.

## Two more guards of an import

- A host with `scan = "off"` dropped the error of its interface list, so `import --finish` passed. It now reports an incomplete scan (`TestImportDoesNotFinishWhileAHostCannotListItsInterfaces`).
- `import --empty` passed beside `host-local` records if the scan was complete. The gate then protected the running containers, but they had no allocation, and one that was starting had no protection. An input without any row now fails on each such record of the block, unless `--force` (`TestHostLocalRecordOutsideTheInputFailsAfterAPartialScanOrWithoutInput`).
