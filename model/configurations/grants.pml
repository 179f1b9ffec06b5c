/* Two members grant one address to each other over four rounds. */
#define FEATURES GRANTS
#define ROUND_LIMIT 4
#define WRITE_LIMIT 2
#include "../protocol/model.pml"
