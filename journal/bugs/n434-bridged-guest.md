# N434: a virtual machine behind a bridge in its pod had no traffic

**Symptom.** KubeVirt's bridge binding gives the pod's addresses and routes to the guest, and makes the pod's interface a bridge port with another MAC address. Nothing answered the guest's ARP request for `169.254.1.1`, and the daemon pointed the host's neighbor entry at the bridge port.

**Options.**
- Proxy ARP on every host end. The kernel answers only if it has a route to `169.254.1.1`, so it needs a default route, and IPv6 needs another mechanism.
- The gateway's addresses on every host end. `fe80::1` there was 28% of an ADD's netlink time ([veth-plugin.md](../veth-plugin.md)).
- The same, but only for a pair whose container's end is a bridge port.

**Fix.** The third. The daemon already inspects a pair when its container's end changes. For a bridge port it adds the gateway's addresses to the host's end, and deletes the host's permanent neighbor entries, so the guest may have any MAC address. ADD does no more work than before.

**Limits.** It needs `scan = "all"`. If the runtime has requested a MAC address, the host's end has the same one, so the guest needs another. The test uses a namespace as the guest; KubeVirt itself was not run.

**Test.** `TestGuestBehindABridgeInThePodHasTraffic`, in both families, and with the daemon down during the change.
