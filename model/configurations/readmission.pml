/* Suspended members are admitted again, and grant. */
#define FEATURES (GRANTS | READMISSION)
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
