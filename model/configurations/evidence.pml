/* Two hosts share a machine ID, and their disks may fail. */
#include "../evidence/model.pml"
