/* The configuration restored-silent at cluster version 6. */
#define FEATURES (EXPORTS | RESTORE | WITHHOLDING)
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 3
#define STORING_VOTERS (is_restored -> 5 : 3)
#define POLLED_VOTERS (is_restored || newest <= 2 -> STORING_VOTERS : 0) /* At most two rounds precede the restore. */
#define ROUND_LIMIT 6
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
