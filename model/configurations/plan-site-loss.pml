/* A confirmed change of the address plan, and then the loss of one site. */
#include "../plan/confirmation.pml"
