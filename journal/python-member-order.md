# Python sorted the charter's members

**Found by** an independent tester of the clients. With the `[[member]]` tables in another order than `charter create` writes, the group ran, but Python called true receipts false.

**Cause.** A receipt names a member by its place. The signers keep the file's order. Python sorted by name, as the page on receipts wrongly said.

**Fix.** Python keeps the file's order, and the page says so. Refusing such a charter would have stopped a group that has one. It costs nothing.

**Test.** `test_an_edited_file_is_read_as_the_program_reads_it`.
