module driver

go 1.24

require cutwater v0.0.0

replace cutwater => ../../../../clients/go
