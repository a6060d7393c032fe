package resultdb

var (
	NewEtcd = newEtcd
)

const MemoryFile = memoryFile
