/* One of three voters loses an export. */
#define FEATURES (EXPORTS | RESTORE)
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 3
#define STORING_VOTERS 3
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
