/* The donor's keepers may fail, but stay the same. */
#define HAS_JOINERS false
#include "../identity/lastgrant.pml"
