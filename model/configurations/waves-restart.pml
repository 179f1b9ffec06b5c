/* Waves, with crashes and restored disks instead of dropped records. */
#define HAS_RESTARTS
#include "../waves/model.pml"
