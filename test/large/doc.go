// Package large checks, on real processes, that large files and answers take bounded memory and come whole. Its tests need Linux.
package large
