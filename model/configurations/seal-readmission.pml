/* A suspended member is admitted again around a seal. */
#define FEATURES (GRANTS | READMISSION)
#define MAY_RETIRE false
#define SEAL_EPOCH 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
