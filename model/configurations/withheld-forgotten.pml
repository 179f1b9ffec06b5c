/* An author forgets an export that only the voter has stored, and uses its address again. */
#define FEATURES (EXPORTS | WITHHOLDING | FORGETTING)
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define ROUND_LIMIT 6
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
