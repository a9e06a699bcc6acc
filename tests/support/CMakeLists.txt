add_layer_test(support)
