/* Rebooted hosts with outdated disks may be cut off from most voters. */
#include "../identity/quorum.pml"
