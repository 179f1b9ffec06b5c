.PHONY: model model-closure-slow

# Searches the models exhaustively, then removes each safety rule in turn. Needs spin and a C compiler.
model:
	model/check.sh
	go run ./model/closure

# Searches the large configurations of the closure model: about 400 million states.
model-closure-slow:
	go run ./model/closure '^slow'
