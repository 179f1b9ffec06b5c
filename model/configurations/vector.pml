/* Grants, exports, crashes of the author, pulls in pages, pushes and dropped records. */
#include "../vector/model.pml"
