/* Joiners become the donor's keepers. */
#define HAS_JOINERS true
#include "../identity/lastgrant.pml"
