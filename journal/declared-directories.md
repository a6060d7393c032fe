# A program declares its directory

(This entry is completed by the next commits.)
