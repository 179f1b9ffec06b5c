/* One host loses power, or is restored from an image that lacks only allocations or a transfer. */
#include "../identity/changecount.pml"
