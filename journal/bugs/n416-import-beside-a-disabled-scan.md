# N416: `import --finish` freed the gateway of a host whose scan was off

**Found by.** A model that acted as a tester of the fix of [N363](n363-import-finishes-without-gateway.md), on real daemons.

**Symptom.** The only remaining host with a shared gateway had `scan = "off"`. The import finished, and a start got the address.

**Cause.** That host reported only what its scan had found.

**Fix.** During an import, it reads its own interfaces for that report, as `import` does.

**Test.** `TestImportDoesNotFreeTheGatewayOfAHostWhoseScanIsOff`, and the tester's script.

**Cost.** One dump of the host's addresses. If that dump fails, the host is still not checked.

**Leads.** A reviewing model read two possible gaps, and reproduced neither. A failed listing of the interfaces would pass the guard. So might a host with `scan = off` whose daemon has only just started.
