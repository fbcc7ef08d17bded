// Package strain holds the tests on real processes that flood a cluster, or that take gigabytes if they fail.
// They run one at a time, so none calls t.Parallel, and best on a machine that is otherwise idle.
package strain
