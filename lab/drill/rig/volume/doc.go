// Package volume makes disks that can be broken: ext4 with a journal, on a loop
// device, in a sparse image that gives freed space back. It needs Linux.
package volume
