/* A container that ends without a DEL, a failing portmap, later local holders, compactions and restarts. */
#include "../retention/model.pml"
