/* Host 0 has a container at an address of host 1, which can leave or be destroyed. */
#define HOST_COUNT 3
#include "../identity/unowned.pml"
