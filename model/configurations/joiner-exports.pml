/* A founder and a joiner, with every kind of transfer. */
#define FEATURES (GRANTS | EXPORTS | INBOUND_EXPORTS | JOINER)
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
