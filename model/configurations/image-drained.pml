/* An old image in a site of seven hosts, of which any number are drained. */
#include "../identity/drained.pml"
