module cutwater

go 1.24
