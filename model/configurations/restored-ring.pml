/* One of three voters loses a checkpoint with a grant. */
#define FEATURES (GRANTS | RESTORE)
#define VOTER_COUNT 3
#define STORING_VOTERS 3
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
