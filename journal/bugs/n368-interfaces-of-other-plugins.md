# N368: Calico's and Cilium's containers counted as other machines

**Found by.** A model that acted as a tester gave the lead, and a model that acted as a fixer reproduced it.

**Symptom.** A connection to such a container with a reserved address was masqueraded. When Ringlet enabled IPv6 forwarding, it also let their interfaces keep accepting router advertisements.

**Cause.** Both rules knew only the name prefix `veth`.

**Fix.** They share a list that also has `cali` and `lxc`.

**Alternatives.** Matching the kind `veth` would include the uplink of a host that is itself a container. So a plugin with yet another prefix still counts as an uplink, which belongs to [N189](n189-reserved-bridged-container.md).

**Test.** `TestContainerOfAnotherPluginWithAReservedAddressSeesItsClientsAddress` creates interfaces with those names. Neither plugin was run.

**Cost.** None.
