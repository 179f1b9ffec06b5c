/* Keepers, their neighbors and the epochs remember a change count. */
#include "../identity/keepers.pml"
