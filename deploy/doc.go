// Package deploy holds what operators install beside the program, and the tests of it.
package deploy
