/* A container that ends without a DEL, failing and slow removals, reloads of the firewall and restarts. */
#include "../retention/model.pml"
