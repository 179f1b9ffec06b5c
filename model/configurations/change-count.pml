/* One host loses power, or is restored from an image that lacks only allocations or an export. */
#include "../identity/changecount.pml"
