module coengage

go 1.19
