/* Waves from any root, receipts, pulls in pages and dropped records. */
#include "../waves/model.pml"
