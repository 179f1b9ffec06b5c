/* A second machine boots from an image of the first. */
#define MAY_CLONE 1
#define ALLOWS_UNDETECTABLE 0
#include "../identity/boot.pml"
