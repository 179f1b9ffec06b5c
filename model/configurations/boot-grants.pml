/* A donor boots from an image. */
#define FEATURES (BOOT | GRANTS)
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
