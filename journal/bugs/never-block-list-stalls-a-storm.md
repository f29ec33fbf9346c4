# A long never-block list stalled every controller in a storm

An independent model-run test of strain found this on 0.6.0.

With 20,000 entries and 2,000 floods, another customer's blocks took up to 8 s. Each question about a target went through the whole list, and each provisional filter hashed all trusted sources and routers.

Those three lists now keep their digest and their sorted ranges until they change, and a question is a binary search.

The tests are `a_list_is_read_once_however_often_it_is_hashed_and_again_when_it_changes` and the script `stress/long_never_block_list_stalls_a_storm`.
