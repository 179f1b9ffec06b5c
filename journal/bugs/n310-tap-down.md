# N310: a tap that was briefly down counted as closed

**Found by.** A model that acted as a tester, with an ARP responder on a tap interface.

**Symptom.** A running guest's address was released, and its tap was set down for 4 s. A container then got the address.

**Cause.** The scan took `IFF_LOWER_UP` as the sign of an open tap, and the kernel clears that flag on an interface that is down.

**Fix.** The scan reads the carrier, which a tap has for as long as it is open. A guest behind a tap that is down gets no probes, so it counts as paused. The same test applies to a tap inside a container.

**Test.** `TestReleasedAddressOfAGuestStaysGatedWhileItsOpenTapIsDown`. Four older tests ended a guest by setting its tap down, and now delete the tap.

**Cost.** An open tap that stays down keeps addresses gated as a paused guest does.

**Still open.** A tap that is down and has never carried a frame is ignored. Protecting it was tried. A tester showed that one such tap then gated every later release until the host had no space, and the kernel shows the same for a guest that will be connected later. The expected failure is `TestAddressOfAGuestWhoseTapHasNeverBeenUpStaysGated`.
