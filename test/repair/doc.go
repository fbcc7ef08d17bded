// Package repair damages the object store of real clusters, and checks what is repaired and
// what a loss costs. Its tests need Linux.
package repair
