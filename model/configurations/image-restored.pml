/* One machine reboots, or is restored from an image. */
#define MAY_CLONE 0
#define ALLOWS_UNDETECTABLE 0
#include "../identity/boot.pml"
