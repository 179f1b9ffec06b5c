/* A donor boots from an image, with an export. */
#define FEATURES (BOOT | EXPORTS)
#define MEMBER_COUNT 1
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
