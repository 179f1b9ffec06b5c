/* A donor that was admitted again boots from an image. */
#define FEATURES (BOOT | GRANTS | READMISSION)
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
