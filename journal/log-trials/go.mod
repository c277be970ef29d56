module logtrials

go 1.26
