.PHONY: model

# Searches the Promela models exhaustively, then removes each safety rule in turn. Needs spin and a C compiler.
model:
	model/check.sh
