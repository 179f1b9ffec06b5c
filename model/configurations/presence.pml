/* Evidence names a host behind a slow link or with a slow disk. */
#include "../evidence/presence.pml"
