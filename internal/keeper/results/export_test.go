package results

var (
	NewEtcd = newEtcd
)

const MemoryFile = memoryFile
