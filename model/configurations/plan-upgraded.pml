/* A cluster of version 1 selects the deciding domain, grows and reserves. */
#define IS_UPGRADED 1
#include "../plan/model.pml"
