/* A donor boots from an image that lacks an inbound export too. */
#define FEATURES (BOOT | GRANTS | INBOUND_EXPORTS)
#define INITIAL_OWNER(address) FOREIGN
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
