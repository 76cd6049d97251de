TBD
