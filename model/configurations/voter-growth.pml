/* One member exports, while the voters alternate between two and three. */
#define FEATURES EXPORTS
#define MEMBER_COUNT 1
#define FOREIGN_COUNT 2
#define VOTER_COUNT 4
#define VOTERS(number) ((number) % 2 -> 3 : 14)
#define ROUND_LIMIT 4
#define WRITE_LIMIT 1
#include "../protocol/model.pml"
