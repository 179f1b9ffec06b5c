// Command empty does nothing. Its run time is the floor of every Go executable.
package main

func main() {}
