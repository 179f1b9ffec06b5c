/* A joiner or a suspended member is admitted around a seal. */
#define FEATURES (GRANTS | JOINER | READMISSION)
#define SEAL_EPOCH 3
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
