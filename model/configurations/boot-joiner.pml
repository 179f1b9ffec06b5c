/* A donor boots from an image, beside a joiner. */
#define FEATURES (BOOT | GRANTS | JOINER)
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
