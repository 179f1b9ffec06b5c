/* One of three voters loses the admission of a host that receives a grant. */
#define FEATURES (GRANTS | JOINER | RESTORE)
#define VOTER_COUNT 3
#define STORING_VOTERS 3
#define ROUND_LIMIT 3
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
