# Where a study's time goes

Question for a borrowed machine: with 32 cores that run nothing else, when do the workers of a whole decade finish, and do they compute or wait?
