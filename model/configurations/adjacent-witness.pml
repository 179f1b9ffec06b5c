/* A rebooted host awaits a keeper, in every layout of its site. */
#include "../identity/adjacent.pml"
