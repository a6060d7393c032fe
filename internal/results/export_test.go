package results

var (
	NewBook = newBook
	NewEtcd = newEtcd
)

const MemoryFile = memoryFile
