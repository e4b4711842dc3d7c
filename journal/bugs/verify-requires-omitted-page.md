# `verify` failed on a free page that a seed had omitted

**Found by** the disk tester, a model: after a seed from a primary with a damaged free leaf, every `verify` failed although no site was damaged.

**Cause.** A seed may omit the free pages of a live tree, but `verify` excused only free extents and dropped trees.

**Fix.** Both use `list_free_tree_pages`.

**Test.** `test_verify_accepts_a_free_page_that_a_seed_omitted`, which also reuses the page.

**Cost.** `verify` reads the free lists if a site lacks a page of a live tree.
