/* A cluster whose genesis names the deciding domain grows and reserves. */
#define IS_UPGRADED 0
#include "../plan/model.pml"
