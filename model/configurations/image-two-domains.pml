/* An old image boots in a cluster with a second domain, which may have borrowed voters. */
#include "../identity/sites.pml"
