module go_load

go 1.19

require coengage v0.0.0

replace coengage => ../../clients/go
