/* Three members pass a sealed address on, and die one after another. */
#define FEATURES GRANTS
#define MEMBER_COUNT 3
#define SEAL_EPOCH 2
#define ROUND_LIMIT 3
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
