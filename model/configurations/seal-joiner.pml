/* A joiner is admitted around a seal. */
#define FEATURES (GRANTS | JOINER)
#define MAY_RETIRE false
#define SEAL_EPOCH 3
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
