/* Two hosts after a broken assumption: the owner changes at any time, rings lag, and messages are late or lost. */
#include "../duplicates/model.pml"
