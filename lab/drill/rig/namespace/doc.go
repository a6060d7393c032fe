// Package namespace makes Linux namespaces that have no name. Only this
// process and its children refer to them, so the kernel takes them down, with
// their devices and mounts, however the process ends.
package namespace
