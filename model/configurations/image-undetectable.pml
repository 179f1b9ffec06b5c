/* Undetectable: a recent image on the same disk boots with no peer in reach. */
#define MAY_CLONE 0
#define ALLOWS_UNDETECTABLE 1
#include "../identity/boot.pml"
