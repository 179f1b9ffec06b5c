# N39: a collected container's port led to the next holder

A model acting as a tester found it. After CNI GC or collection, the host's port reached a container that published none.

**Cause.** Only DEL ran `portmap`.

**Fix.** ADD records each attachment with published ports in the runtime directory. GC removes its mappings, and so does an ADD that gets its address. Every 5 s the daemon looks for records whose veth pair is gone, and runs the plugin in the recorded environment, from the host's root directory if it runs in a pod.

The daemon has no record for a container of an older plugin, for one that started with a full runtime directory, or for `portmap` as its own entry of a chain. Those need a DEL or, in the first two cases, a CNI GC.

**Test.** `TestPortMappingsEndWithoutADelete`.

**Cost.** Each ADD lists the records.
